find_package(GTest REQUIRED)
include(GoogleTest)

# Adds the GoogleTest program NAME_test from unit/NAME, linked to the remaining arguments.
function(kvhandoff_add_unit_tests NAME)
  file(GLOB sources CONFIGURE_DEPENDS unit/${NAME}/*.cpp)
  add_executable(${NAME}_test ${sources})
  target_include_directories(${NAME}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${NAME}_test PRIVATE GTest::gtest_main GTest::gmock ${ARGN})
  # These suites run threads against real timeouts, so CTest leaves them a CPU for each side.
  set(cpu_count 1)
  if(NAME MATCHES "^(transport|rdma|telemetry)$")
    set(cpu_count 2)
  endif()
  gtest_discover_tests(${NAME}_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${NAME}
                       PROCESSORS ${cpu_count})
endfunction()

add_subdirectory(simulation)
kvhandoff_add_unit_tests(transport kvhandoff_internal)
kvhandoff_add_unit_tests(rdma kvhandoff_internal)
kvhandoff_add_unit_tests(world kvhandoff_world)
kvhandoff_add_unit_tests(policy kvhandoff_internal)
kvhandoff_add_unit_tests(agent kvhandoff_world)
kvhandoff_add_unit_tests(paged kvhandoff_world)
find_package(rapidcheck REQUIRED)
kvhandoff_add_unit_tests(library kvhandoff_world rapidcheck)
if(KVHANDOFF_BUILD_CLUSTER)
  kvhandoff_add_unit_tests(model kvhandoff_model kvhandoff_gateway kvhandoff_world)
  kvhandoff_add_unit_tests(gateway kvhandoff_gateway kvhandoff_world)
  add_test(NAME gateway.with_relay_thread COMMAND gateway_test --gtest_brief=1)
  set_tests_properties(gateway.with_relay_thread PROPERTIES LABELS gateway
                       ENVIRONMENT KVHANDOFF_TEST_RELAY_THREAD=1)
  kvhandoff_add_unit_tests(serving kvhandoff_simulation)
  kvhandoff_add_unit_tests(http kvhandoff_http kvhandoff_world)
  kvhandoff_add_unit_tests(telemetry kvhandoff_telemetry)
  kvhandoff_add_unit_tests(cluster kvhandoff_cluster kvhandoff_world)
  kvhandoff_add_unit_tests(check kvhandoff_check)
  kvhandoff_add_unit_tests(bench kvhandoff_bench)
  target_compile_definitions(bench_test PRIVATE
                             KVHANDOFF_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")

  add_executable(simulate_rescue EXCLUDE_FROM_ALL benchmarks/rescue_simulation.cpp)
  target_link_libraries(simulate_rescue PRIVATE kvhandoff_simulation CLI11::CLI11)
  add_executable(simulate_prefixes EXCLUDE_FROM_ALL benchmarks/prefix_simulation.cpp)
  target_link_libraries(simulate_prefixes PRIVATE kvhandoff_simulation)
  add_executable(simulate_sessions EXCLUDE_FROM_ALL benchmarks/session_simulation.cpp)
  target_link_libraries(simulate_sessions PRIVATE kvhandoff_simulation)
  add_executable(tracker_clients EXCLUDE_FROM_ALL benchmarks/tracker_clients.cpp)
  target_link_libraries(tracker_clients PRIVATE kvhandoff_internal kvhandoff_os CLI11::CLI11)
  add_executable(measure_fanout EXCLUDE_FROM_ALL benchmarks/fanout_benchmark.cpp)
  target_link_libraries(measure_fanout PRIVATE kvhandoff_gateway kvhandoff_os CLI11::CLI11)

  find_package(benchmark REQUIRED)
  add_executable(microbenchmarks EXCLUDE_FROM_ALL benchmarks/model_benchmark.cpp
                 benchmarks/prefix_index_benchmark.cpp
                 benchmarks/stream_filter_benchmark.cpp benchmarks/streaming_benchmark.cpp)
  target_link_libraries(microbenchmarks PRIVATE kvhandoff_gateway kvhandoff_model kvhandoff_os benchmark::benchmark_main)
endif()

foreach(model verdict buffer_release)
  add_test(NAME spin.${model} COMMAND ${PROJECT_SOURCE_DIR}/spin/verify.sh
                                      ${PROJECT_SOURCE_DIR}/spin/${model}.pml)
endforeach()
