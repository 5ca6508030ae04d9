file(GLOB world_sources CONFIGURE_DEPENDS world/*.cpp)
add_library(kvhandoff_world STATIC ${world_sources})
target_include_directories(kvhandoff_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kvhandoff_world PUBLIC kvhandoff_internal)
# world/page_detach.h says why.
target_link_options(kvhandoff_world INTERFACE LINKER:--wrap=madvise LINKER:--undefined=__wrap_madvise)

if(KVHANDOFF_BUILD_CLUSTER)
  file(GLOB cluster_sources CONFIGURE_DEPENDS cluster/*.cpp)
  add_library(kvhandoff_simulation STATIC ${cluster_sources})
  target_link_libraries(kvhandoff_simulation PUBLIC kvhandoff_world kvhandoff_gateway kvhandoff_model)

  add_executable(simulate simulate.cpp)
  target_link_libraries(simulate PRIVATE kvhandoff_simulation)
  add_test(NAME simulation_seeds COMMAND simulate --seeds 1000 --jobs 2)
  add_test(NAME simulation_failover_seeds COMMAND simulate --scenario failover --seeds 1000 --jobs 2)
  add_test(NAME simulation_history_seeds COMMAND simulate --scenario history --seeds 1500 --jobs 2)
  add_test(NAME simulation_group_seeds COMMAND simulate --scenario groups --seeds 200 --jobs 2)
  add_test(NAME simulation_thread_seeds COMMAND simulate --scenario threads --seeds 300 --jobs 2)
  add_test(NAME simulation_batch_seeds COMMAND simulate --scenario batches --seeds 200 --jobs 2)
  add_test(NAME simulation_overload_seeds COMMAND simulate --scenario overload --seeds 20 --jobs 2)
  add_test(NAME simulation_scale COMMAND simulate --scale 0.25)
  set_tests_properties(simulation_seeds simulation_failover_seeds simulation_history_seeds
                       simulation_group_seeds simulation_thread_seeds simulation_batch_seeds
                       simulation_overload_seeds simulation_scale PROPERTIES LABELS serving)
  set_tests_properties(simulation_seeds simulation_failover_seeds simulation_history_seeds
                       simulation_group_seeds simulation_thread_seeds simulation_batch_seeds
                       simulation_overload_seeds PROPERTIES PROCESSORS 2)
  # The longest tests start first.
  set_tests_properties(simulation_seeds simulation_history_seeds PROPERTIES COST 1000)
endif()
