set(KVHANDOFF_FUZZ_SECONDS 30 CACHE STRING "How long ctest runs each fuzzer")
set(KVHANDOFF_FUZZ_SEED 0 CACHE STRING "The seed of each fuzzer; 0 draws a new one")
add_custom_target(fuzzers)
if(KVHANDOFF_BUILD_FUZZERS)
  # Coverage of the simulator would only cost time.
  target_compile_options(kvhandoff_world PRIVATE -fno-sanitize=fuzzer-no-link)
endif()

# Adds NAME_fuzzer.cpp, linked to the remaining arguments, and a test that runs it from seeds/NAME.
# Without libFuzzer the target is never built, and only gives clang-tidy its compile command.
# With a fixed seed the test ends after RUN_COUNT inputs, so a faster machine tries no further ones.
function(kvhandoff_add_fuzzer NAME RUN_COUNT)
  add_executable(${NAME}_fuzzer EXCLUDE_FROM_ALL ${NAME}_fuzzer.cpp)
  target_link_libraries(${NAME}_fuzzer PRIVATE kvhandoff_internal ${ARGN})
  if(NOT KVHANDOFF_BUILD_FUZZERS)
    return()
  endif()
  target_link_options(${NAME}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${NAME}_fuzzer)

  set(corpus ${CMAKE_CURRENT_BINARY_DIR}/corpus/${NAME})
  file(MAKE_DIRECTORY ${corpus})
  file(GLOB seeds ${CMAKE_CURRENT_SOURCE_DIR}/seeds/${NAME})
  if(NOT seeds)
    # The input is a script of edits. By default, libFuzzer would spend minutes below 10 bytes.
    set(length_options -len_control=0 -max_len=96)
  endif()
  if(KVHANDOFF_FUZZ_SEED)
    set(seed_options -seed=${KVHANDOFF_FUZZ_SEED} -runs=${RUN_COUNT})
  endif()
  add_test(NAME fuzz_${NAME}
           COMMAND ${NAME}_fuzzer -max_total_time=${KVHANDOFF_FUZZ_SECONDS} -timeout=30
                   -close_fd_mask=2 -artifact_prefix=${NAME}- ${length_options} ${seed_options}
                   ${corpus} ${seeds})
  set_tests_properties(fuzz_${NAME} PROPERTIES LABELS fuzz)
endfunction()

kvhandoff_add_fuzzer(address 1000000)
kvhandoff_add_fuzzer(ticket 200000)
kvhandoff_add_fuzzer(library_protocol 600 kvhandoff_world)
kvhandoff_add_fuzzer(dispatch 30000 kvhandoff_world)
kvhandoff_add_fuzzer(serving_protocol 100 kvhandoff_gateway kvhandoff_model kvhandoff_world)
kvhandoff_add_fuzzer(completion_request 500000 kvhandoff_model)
kvhandoff_add_fuzzer(http_server 20000 kvhandoff_model kvhandoff_world)
kvhandoff_add_fuzzer(engine_messages 100000 kvhandoff_gateway)
kvhandoff_add_fuzzer(settings 10000 kvhandoff_cluster)
kvhandoff_add_fuzzer(trace 50000 kvhandoff_bench)
kvhandoff_add_fuzzer(scenario 75000 kvhandoff_bench)
kvhandoff_add_fuzzer(response_parser 500000 kvhandoff_bench)
kvhandoff_add_fuzzer(run_record 10000 kvhandoff_check)
