# Compiles several source files as one, which takes a third of the CPU time.
# Include this file after every target has been defined.
function(petal_set_unity_group path name)
  set_source_files_properties(${path} DIRECTORY ${unity_directories} PROPERTIES UNITY_GROUP ${name})
endfunction()

set(unity_directories . tests tests/simulation)
execute_process(
  COMMAND ${CMAKE_CURRENT_LIST_DIR}/group-sources ${PROJECT_SOURCE_DIR}/src
          ${PROJECT_SOURCE_DIR}/tests/unit ${PROJECT_SOURCE_DIR}/tests/simulation
  OUTPUT_VARIABLE commands COMMAND_ERROR_IS_FATAL ANY)
cmake_language(EVAL CODE "${commands}")
foreach(directory IN LISTS unity_directories)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  set_target_properties(${targets} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
endforeach()
