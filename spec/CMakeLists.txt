# The model does not use the product's code, so the sanitizer build would only repeat the check.
if(NOT PETAL_SANITIZE)
  add_test(NAME spec_check COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check)
endif()
