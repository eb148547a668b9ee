# Compiles groups of source files as one, which takes a quarter of the CPU time.
# The groups depend on the names in the files, so configure again before each build.
# tests/build-releases also injects this file into older releases.
execute_process(
  COMMAND ${CMAKE_CURRENT_LIST_DIR}/group-sources ${PROJECT_SOURCE_DIR}/src
          ${PROJECT_SOURCE_DIR}/tests/unit ${PROJECT_SOURCE_DIR}/tests/simulation
  OUTPUT_VARIABLE unity_group_commands COMMAND_ERROR_IS_FATAL ANY)

function(petal_set_unity_group path name)
  set_source_files_properties(${path} DIRECTORY ${directories} PROPERTIES UNITY_GROUP ${name})
endfunction()

function(petal_enable_unity_build)
  set(directories .)
  if(PETAL_BUILD_TESTS)
    list(APPEND directories tests tests/simulation)
  endif()
  cmake_language(EVAL CODE "${unity_group_commands}")
  foreach(directory IN LISTS directories)
    get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
    set_target_properties(${targets} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  endforeach()
endfunction()

# GCC reports the frames of coroutines in included files.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
cmake_language(DEFER CALL petal_enable_unity_build)
