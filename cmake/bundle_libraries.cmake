# Makes the wheel's module and program independent of the system's shared libraries.
# See journal/wheel.md for why they are not linked statically.

# Sets OUTPUT to the C++ symbols that LIBRARY defines in the namespaces of protobuf and fmt.
function(kvhandoff_list_conflicting_symbols OUTPUT NM LIBRARY)
  execute_process(COMMAND ${NM} --dynamic --defined-only --just-symbols ${LIBRARY}
                  OUTPUT_VARIABLE symbols COMMAND_ERROR_IS_FATAL ANY)
  string(REPLACE "\n" ";" symbols "${symbols}")
  list(FILTER symbols INCLUDE REGEX "6google8protobuf|google_2fprotobuf|3fmt")
  set(${OUTPUT} ${symbols} PARENT_SCOPE)
endfunction()

# Copies the shared libraries of BUILT_MODULE and the optional BUILT_PROGRAM to
# PACKAGE_DIRECTORY/lib, and points the installed binaries at them. Their file names and C++ symbols
# get a prefix, so that the dynamic linker never substitutes a version that the process has loaded.
function(kvhandoff_bundle_libraries)
  cmake_parse_arguments(PARSE_ARGV 0 arg ""
                        "BUILT_MODULE;BUILT_PROGRAM;PACKAGE_DIRECTORY;PATCHELF;NM" "")
  file(GET_RUNTIME_DEPENDENCIES MODULES ${arg_BUILT_MODULE} EXECUTABLES ${arg_BUILT_PROGRAM}
       RESOLVED_DEPENDENCIES_VAR libraries
       # Every manylinux platform has these.
       PRE_EXCLUDE_REGEXES "^ld-" "^lib(c|dl|gcc_s|m|pthread|rt|stdc\\+\\+|z)\\.so")

  set(installed_files ${arg_BUILT_MODULE} ${arg_BUILT_PROGRAM})
  list(TRANSFORM installed_files REPLACE "^.*/" "${arg_PACKAGE_DIRECTORY}/")
  set(needed_arguments "")
  set(symbol_lines "")
  file(MAKE_DIRECTORY ${arg_PACKAGE_DIRECTORY}/lib)
  foreach(library IN LISTS libraries)
    cmake_path(GET library FILENAME name)
    set(copy ${arg_PACKAGE_DIRECTORY}/lib/kvhandoff-${name})
    file(COPY_FILE ${library} ${copy})
    execute_process(COMMAND ${arg_PATCHELF} --set-soname kvhandoff-${name} ${copy}
                    COMMAND_ERROR_IS_FATAL ANY)
    list(APPEND installed_files ${copy})
    list(APPEND needed_arguments --replace-needed ${name} kvhandoff-${name})
    kvhandoff_list_conflicting_symbols(symbols ${arg_NM} ${library})
    list(TRANSFORM symbols REPLACE "^(.+)$" "\\1 kvhandoff\\1\n")
    list(APPEND symbol_lines ${symbols})
  endforeach()

  set(symbol_map ${arg_BUILT_MODULE}.symbols)
  list(REMOVE_DUPLICATES symbol_lines)
  file(WRITE ${symbol_map} ${symbol_lines})
  # With DT_RUNPATH in place of DT_RPATH, conda's Python would get the system's older libstdc++,
  # and a later `import torch` would fail.
  foreach(arguments "${needed_arguments}" "--force-rpath;--set-rpath;$ORIGIN:$ORIGIN/lib"
                    "--rename-dynamic-symbols;${symbol_map}")
    execute_process(COMMAND ${arg_PATCHELF} ${arguments} ${installed_files}
                    COMMAND_ERROR_IS_FATAL ANY)
  endforeach()
endfunction()
