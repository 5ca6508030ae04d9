# Hides conda environments from the wheel's build, which uses the system's compiler and libraries.
# An environment with PyTorch has other versions of protobuf and fmt, and a mixture does not link.
find_program(PATCHELF patchelf)  # This build tool may come from the environment.

string(REPLACE ":" ";" path_directories "$ENV{PATH}")
set(system_directories "")
set(conda_prefixes "")
foreach(directory IN LISTS path_directories)
  cmake_path(GET directory PARENT_PATH prefix)
  if(EXISTS "${prefix}/conda-meta")
    list(APPEND conda_prefixes "${prefix}")
  else()
    list(APPEND system_directories "${directory}")
  endif()
endforeach()

# Conda's Python names its own linker in CXX, even when no environment is activated.
if(conda_prefixes OR "$ENV{CXX}" MATCHES "compiler_compat")
  list(APPEND CMAKE_IGNORE_PREFIX_PATH ${conda_prefixes})
  list(JOIN system_directories ":" system_path)
  set(ENV{PATH} "${system_path}")
  foreach(name CXX CPPFLAGS CXXFLAGS LDFLAGS CMAKE_PREFIX_PATH CONDA_PREFIX PKG_CONFIG_PATH)
    unset(ENV{${name}})
  endforeach()
endif()
