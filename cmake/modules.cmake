# Generates the Protocol Buffers sources without compiling anything.
add_custom_target(generated_sources)

# petal_add_module(NAME DEPENDENCY...) defines the library petal_NAME from the .cc and .proto files
# under src/NAME, except main.cc. Generated headers are included as "NAME/FILE.pb.h".
function(petal_add_module name)
  set(source_root ${PROJECT_SOURCE_DIR}/src)
  set(generated_root ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_root})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${source_root}/${name}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${source_root} ${source_root}/${name}/*.proto)
  list(TRANSFORM schemas PREPEND ${source_root}/ OUTPUT_VARIABLE schema_paths)
  foreach(schema IN LISTS schemas)
    string(REGEX REPLACE "\\.proto$" ".pb" output ${generated_root}/${schema})
    add_custom_command(
      OUTPUT ${output}.cc ${output}.h
      COMMAND protobuf::protoc --cpp_out=${generated_root} -I${source_root} ${source_root}/${schema}
      DEPENDS ${schema_paths})
    set_source_files_properties(${output}.cc PROPERTIES COMPILE_OPTIONS -w)
    target_sources(generated_sources PRIVATE ${output}.cc)
    list(APPEND sources ${output}.cc)
  endforeach()
  if(sources)
    add_library(petal_${name} STATIC ${sources})
    add_dependencies(petal_${name} generated_sources)
    target_link_libraries(petal_${name} PUBLIC ${ARGN})
  else()
    add_library(petal_${name} INTERFACE)
    target_link_libraries(petal_${name} INTERFACE ${ARGN})
  endif()
endfunction()
