#include "cli/bridge/bridge_disk.h"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

namespace emberline {
namespace {

// Root writes as the folder's owner, so that a service which runs as that user can go on from its files.
class AsOwnerOf {
public:
    explicit AsOwnerOf(const std::filesystem::path& folder) {
        struct stat status {};
        if (is_root_ && ::stat(folder.c_str(), &status) == 0) {
            setfsuid(status.st_uid);
            if (::faccessat(AT_FDCWD, folder.c_str(), W_OK, AT_EACCESS) != 0) {
                setfsuid(0);  // the owner cannot get there
            }
        }
    }
    ~AsOwnerOf() {
        if (is_root_) {
            setfsuid(0);
        }
    }
    AsOwnerOf(const AsOwnerOf&) = delete;
    AsOwnerOf& operator=(const AsOwnerOf&) = delete;

private:
    bool is_root_ = geteuid() == 0;
};

}  // namespace

bool BridgeDisk::write(const std::function<void()>& action) {
    try {
        const AsOwnerOf owner{folder()};
        action();
        return true;
    } catch (const std::system_error& error) {
        if (error.code() == std::errc::permission_denied) {
            throw;
        }
        if (std::exchange(complaint_, error.code()) != error.code()) {
            complain_(error.what());
        }
        return false;
    }
}

}  // namespace emberline
