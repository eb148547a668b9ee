# Runs at installation. Each unit is petal.service.in with the settings in ROLE.conf.
set(prefix ${CMAKE_INSTALL_PREFIX})
set(unit_directory ${prefix}/lib/systemd/system)
if(prefix MATCHES "/_CPack_Packages/")
  # CPack's prefix is its staging directory.
  set(prefix /usr)
endif()
foreach(role metadata storage gateway)
  file(READ ${source_directory}/${role}.conf role_settings)
  string(STRIP "${role_settings}" role_settings)
  set(unit ${binary_directory}/petal-${role}.service)
  configure_file(${source_directory}/petal.service.in ${unit} @ONLY)
  file(INSTALL ${unit} DESTINATION ${unit_directory})
endforeach()
