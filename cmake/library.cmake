# libkvhandoff: what an inference engine embeds.
find_package(Boost 1.81 REQUIRED)
include(cmake/library_dependencies.cmake)
# Only the header: libibverbs is loaded when a process selects that transport.
find_path(verbs_include_directory infiniband/verbs.h REQUIRED)

kvhandoff_list_sources(library_sources library/net library/transport library/rdma
                       library/liveness library/transfer library/tracker policy agent paged)
add_library(kvhandoff STATIC ${library_sources})
add_library(kvhandoff::kvhandoff ALIAS kvhandoff)
kvhandoff_add_protos(kvhandoff handshake transfer liveness agent paged)
target_compile_features(kvhandoff PUBLIC cxx_std_20)
target_include_directories(kvhandoff PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(kvhandoff SYSTEM PRIVATE ${verbs_include_directory})
target_link_libraries(kvhandoff PRIVATE $<BUILD_INTERFACE:Boost::headers> protobuf::libprotobuf
                      fmt::fmt PkgConfig::isal PkgConfig::sodium Threads::Threads ${CMAKE_DL_LIBS})

# The library together with its private headers, for the cluster and the tests.
add_library(kvhandoff_internal INTERFACE)
target_include_directories(kvhandoff_internal INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(kvhandoff_internal SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
target_link_libraries(kvhandoff_internal INTERFACE kvhandoff Boost::headers protobuf::libprotobuf
                      fmt::fmt)
