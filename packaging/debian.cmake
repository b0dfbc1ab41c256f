# The Debian packages emberline and libemberline-dev, which scripts/package builds.
install(FILES packaging/emberline.service DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)
install(FILES packaging/defaults RENAME emberline DESTINATION /etc/default COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_PACKAGE_CONTACT "Emberline maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "totally ordered, durable broadcast for a lossy radio mesh")
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_COMPONENTS_ALL node service core)
set(CPACK_COMPONENT_NODE_GROUP unit)
set(CPACK_COMPONENT_SERVICE_GROUP unit)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)

set(CPACK_DEBIAN_UNIT_PACKAGE_NAME emberline)
set(CPACK_DEBIAN_UNIT_PACKAGE_SECTION net)
set(CPACK_DEBIAN_UNIT_DESCRIPTION "The node, its systemd unit, and tools to plan, provision and simulate a mesh.")
set(CPACK_DEBIAN_UNIT_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_UNIT_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_UNIT_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_UNIT_PACKAGE_CONTROL_EXTRA conffiles postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_UNIT_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_LIST_DIR}/control/)

set(CPACK_DEBIAN_CORE_PACKAGE_NAME libemberline-dev)
set(CPACK_DEBIAN_CORE_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CORE_DESCRIPTION "The protocol as a static C++20 library without I/O, and its CMake package.")
set(CPACK_DEBIAN_CORE_PACKAGE_DEPENDS "libboost1.81-dev, libfmt-dev, libisal-dev, libssl-dev, libxxhash-dev, pkgconf")

include(CPack)
