# The kvhandoff program. Each component depends only on those above it.
find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(spdlog REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

kvhandoff_add_component(model PkgConfig::xxhash)
kvhandoff_add_component(http kvhandoff_model Boost::json spdlog::spdlog PkgConfig::sodium)
kvhandoff_add_component(telemetry kvhandoff_http PkgConfig::prometheus)
kvhandoff_add_component(check Boost::json)

find_package(CLI11 REQUIRED)
kvhandoff_list_sources(cli_sources cli)
add_executable(kvhandoff_cli ${cli_sources})
set_target_properties(kvhandoff_cli PROPERTIES OUTPUT_NAME kvhandoff)
target_compile_definitions(kvhandoff_cli PRIVATE KVHANDOFF_VERSION="${PROJECT_VERSION}")
target_link_libraries(kvhandoff_cli PRIVATE kvhandoff_internal CLI11::CLI11)
target_link_libraries(kvhandoff_cli PRIVATE kvhandoff_check)
