# Runs at installation. Each unit is petal.service.in with the settings in ROLE.conf.
set(prefix ${CMAKE_INSTALL_PREFIX})
set(unit_directory ${prefix}/lib/systemd/system)
if(prefix MATCHES "/_CPack_Packages/")
  # CPack's prefix is its staging directory.
  set(prefix /usr)
endif()
# Several installations can run concurrently from one build.
string(MD5 destination_hash "$ENV{DESTDIR}${unit_directory}")
set(staging_directory ${binary_directory}/units-${destination_hash})
foreach(role metadata storage gateway)
  file(READ ${source_directory}/${role}.conf role_settings)
  string(CONFIGURE "${role_settings}" role_settings @ONLY)
  string(STRIP "${role_settings}" role_settings)
  set(unit ${staging_directory}/petal-${role}.service)
  configure_file(${source_directory}/petal.service.in ${unit} @ONLY)
  file(INSTALL ${unit} DESTINATION ${unit_directory})
endforeach()
file(REMOVE_RECURSE ${staging_directory})
