# The Debian packages emberline, emberline-tools and libemberline-dev, which scripts/package builds.
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
# The project has no mail address, and this domain is reserved for saying so.
set(CPACK_PACKAGE_CONTACT "Emberline maintainers <maintainers@emberline.invalid>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "totally ordered, durable broadcast for a lossy radio mesh")
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_COMPONENTS_ALL node service tools core)
set(CPACK_COMPONENT_NODE_GROUP unit)
set(CPACK_COMPONENT_SERVICE_GROUP unit)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)

# On arm64, Debian 12's libisal2 has text relocations: the loader must write to its code.
set(deny_write_execute yes)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL aarch64)
  set(deny_write_execute no)
endif()
file(READ packaging/sandbox.in sandbox)
string(CONFIGURE "${sandbox}" sandbox @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS packaging/sandbox.in)
foreach(unit emberline.service emberline-bridge.service emberline-act@.service)
  configure_file(packaging/${unit}.in ${unit} @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/${unit} DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)
endforeach()
install(FILES packaging/defaults RENAME emberline DESTINATION /etc/default COMPONENT service EXCLUDE_FROM_ALL)
install(FILES CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT node)
install(FILES /usr/share/doc/libzstd-dev/copyright RENAME copyright.zstd DESTINATION ${CMAKE_INSTALL_DOCDIR}
        COMPONENT node)
install(FILES /usr/share/doc/libjs-leaflet/copyright RENAME copyright.leaflet DESTINATION ${CMAKE_INSTALL_DOCDIR}
        COMPONENT node)

string(TIMESTAMP build_date "%a, %d %b %Y 00:00:00 +0000" UTC)
configure_file(packaging/changelog.in changelog @ONLY)
execute_process(COMMAND gzip --best --no-name --force --keep ${PROJECT_BINARY_DIR}/changelog)
set(components service tools core)
set(packages emberline emberline-tools libemberline-dev)
foreach(component package IN ZIP_LISTS components packages)
  install(FILES packaging/copyright ${PROJECT_BINARY_DIR}/changelog.gz DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/${package}
          COMPONENT ${component} EXCLUDE_FROM_ALL)
endforeach()

set(CPACK_DEBIAN_UNIT_PACKAGE_NAME emberline)
set(CPACK_DEBIAN_UNIT_PACKAGE_SECTION net)
set(CPACK_DEBIAN_UNIT_DESCRIPTION "The node, its systemd unit, and the commands that operate it.")
set(CPACK_DEBIAN_UNIT_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_UNIT_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_UNIT_PACKAGE_SUGGESTS emberline-tools)
set(CPACK_DEBIAN_UNIT_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_UNIT_PACKAGE_CONTROL_EXTRA conffiles postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_UNIT_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_LIST_DIR}/control/)

set(CPACK_DEBIAN_TOOLS_PACKAGE_NAME emberline-tools)
set(CPACK_DEBIAN_TOOLS_PACKAGE_SECTION net)
set(CPACK_DEBIAN_TOOLS_DESCRIPTION "The commands that plan, provision and simulate a mesh.")
set(CPACK_DEBIAN_TOOLS_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_TOOLS_PACKAGE_DEPENDS "emberline (= ${PROJECT_VERSION})")
# The first release had the scenarios in the unit's package.
set(CPACK_DEBIAN_TOOLS_PACKAGE_REPLACES "emberline (<< 2.0.0)")
set(CPACK_DEBIAN_TOOLS_PACKAGE_BREAKS "emberline (<< 2.0.0)")

set(CPACK_DEBIAN_CORE_PACKAGE_NAME libemberline-dev)
set(CPACK_DEBIAN_CORE_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CORE_DESCRIPTION "The protocol, its store and its bundles as static C++20 libraries.")
set(CPACK_DEBIAN_CORE_PACKAGE_DEPENDS libboost1.81-dev libfmt-dev libisal-dev libspdlog-dev libsqlite3-dev libssl-dev
    libutf8proc-dev libxxhash-dev libzstd-dev nlohmann-json3-dev pkgconf)
list(JOIN CPACK_DEBIAN_CORE_PACKAGE_DEPENDS ", " CPACK_DEBIAN_CORE_PACKAGE_DEPENDS)

if(CMAKE_CROSSCOMPILING)
  # Only the unit's package. dpkg-shlibdeps cannot ask another machine's dpkg.
  set(CPACK_COMPONENTS_ALL node service)
  set(CPACK_DEBIAN_PACKAGE_ARCHITECTURE ${EMBERLINE_ARCHITECTURE})
  set(CPACK_DEBIAN_UNIT_PACKAGE_SHLIBDEPS OFF)
  string(APPEND CPACK_DEBIAN_UNIT_PACKAGE_DEPENDS ", libc6 (>= 2.36), libcsv3, libfmt9, libgcc-s1, libisal2, "
         "libmosquitto1, libspdlog1.10-fmt9, libsqlite3-0, libssl3, libstdc++6 (>= 12), libsystemd0, "
         "libutf8proc2, libxxhash0")
endif()

include(CPack)
