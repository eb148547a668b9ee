# `cmake --install`, and the Debian package of `make package`.
include(GNUInstallDirs)

install(TARGETS petal)
install(FILES petal.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
        RENAME petal)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME petal.conf)
install(DIRECTORY config monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/petal
        PATTERN "*-test.yml" EXCLUDE)
install(DIRECTORY ../integrations/cinder/petal_openstack DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)
install(FILES ../integrations/cinder/nova.patch DESTINATION ${CMAKE_INSTALL_DATADIR}/petal)
install(DIRECTORY ../docs/ TYPE DOC)
install(FILES ../CHANGELOG.md debian/copyright TYPE DOC)

# The units name the installed program, so they are generated when the prefix is final.
install(CODE "
  set(source_directory \"${CMAKE_CURRENT_SOURCE_DIR}/systemd\")
  set(binary_directory \"${CMAKE_CURRENT_BINARY_DIR}\")
  set(program_directory \"${CMAKE_INSTALL_BINDIR}\")
  set(documentation_directory \"${CMAKE_INSTALL_DOCDIR}\")")
install(SCRIPT systemd/install_units.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "petal maintainers <maintainers@petal.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated virtual disks, served over NBD")
set(CPACK_PACKAGE_DESCRIPTION
    "petal turns storage servers into virtual block disks that survive server\nfailures. This package holds the three daemons and the administration command.")
set(CPACK_STRIP_FILES ON)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ
    GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
# For `disk import --format`.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS qemu-utils)
# For the OpenStack drivers, which only Cinder and Nova import.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "python3, python3-cinder | python3-nova")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)

string(TIMESTAMP changelog_date "%a, %d %b %Y %H:%M:%S +0000" UTC)
configure_file(debian/changelog.in changelog @ONLY)
execute_process(COMMAND gzip -9 --no-name --force changelog
                WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} COMMAND_ERROR_IS_FATAL ANY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz TYPE DOC)

include(CPack)
