# Install rules, the CMake and pkg-config files, and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/kvhandoff)
install(TARGETS kvhandoff EXPORT kvhandoff_targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/kvhandoff TYPE INCLUDE)
install(EXPORT kvhandoff_targets NAMESPACE kvhandoff:: FILE kvhandoff-targets.cmake
        DESTINATION ${config_directory})
write_basic_package_version_file(kvhandoff-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/kvhandoff-config.cmake cmake/library_dependencies.cmake
              ${PROJECT_BINARY_DIR}/kvhandoff-config-version.cmake
        DESTINATION ${config_directory})

# Relative paths, because `cmake --install --prefix` picks the prefix after this file is written.
file(RELATIVE_PATH pkgconfig_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/kvhandoff.pc.in kvhandoff.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/kvhandoff.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

if(KVHANDOFF_BUILD_CLUSTER)
  install(TARGETS kvhandoff_cli)
  install(DIRECTORY deploy scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/kvhandoff)
  install(DIRECTORY docs examples TYPE DOC PATTERN __pycache__ EXCLUDE)
  install(FILES README.md CHANGELOG.md TYPE DOC OPTIONAL)

  set(CPACK_GENERATOR DEB)
  set(CPACK_PACKAGE_CONTACT "kvhandoff maintainers")
  set(CPACK_STRIP_FILES ON)
  set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
  set(CPACK_DEBIAN_PACKAGE_SECTION net)
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
  # `--transport rdma` loads ibverbs-providers. The rest is for programs that link the static library.
  set(CPACK_DEBIAN_PACKAGE_RECOMMENDS
      "ibverbs-providers, libfmt-dev, libisal-dev, libprotobuf-dev, libsodium-dev, pkgconf")
  include(CPack)
endif()
