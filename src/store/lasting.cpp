#include "store/lasting.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <memory>
#include <vector>

#include "core/base/require.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

// 0 if the place cannot be seen.
std::uint32_t type_of(const fs::path& place) {
    struct statfs facts {};
    return statfs(place.c_str(), &facts) == 0 ? static_cast<std::uint32_t>(facts.f_type) : 0;
}

// Of the newest overlay that holds the folder, with a comma before and after each.
std::string overlay_options(const fs::path& folder) {
    constexpr int line_bytes_max = 1 << 16;  // it names every layer
    std::string options;
    const std::unique_ptr<FILE, int (*)(FILE*)> mounts{setmntent("/proc/self/mounts", "r"), endmntent};
    mntent entry{};
    std::vector<char> line(line_bytes_max);
    while (const mntent* const mount =
               mounts ? getmntent_r(mounts.get(), &entry, line.data(), line_bytes_max) : nullptr) {
        if (std::string_view{mount->mnt_type} == "overlay" &&
            *folder.lexically_relative(mount->mnt_dir).begin() != "..") {
            options = fmt::format(",{},", mount->mnt_opts);
        }
    }
    return options;
}

// An overlay passes this question on to the layer that takes its writes, and one in memory has no answer.
bool has_no_extents(const fs::path& folder) {
    std::string name = folder / "probe-XXXXXX";
    const int file = mkostemp(name.data(), O_CLOEXEC);
    if (file < 0) {
        return false;
    }
    fiemap question{.fm_length = 1};
    const bool has_none = ioctl(file, FS_IOC_FIEMAP, &question) != 0 && errno == EOPNOTSUPP;
    unlink(name.c_str());
    close(file);
    return has_none;
}

bool is_erased(const fs::path& place) {
    const std::uint32_t type = type_of(place);
    if (type == OVERLAYFS_SUPER_MAGIC) {
        constexpr std::string_view upper_option = ",upperdir=";
        const std::string options = overlay_options(fs::canonical(place));
        const std::size_t at = options.find(upper_option);
        const std::string rest = at == std::string::npos ? "" : options.substr(at + upper_option.size());
        // A container's upper layer is out of sight, and so is that of an overlay which became the root.
        const fs::path upper = rest.substr(0, rest.find(','));
        return options.find("volatile,") != std::string::npos || has_no_extents(place) ||
               (upper.is_absolute() && type_of(upper) != type && is_erased(upper));
    }
    struct stat facts {};
    if (stat(place.c_str(), &facts) != 0) {
        return false;
    }
    std::error_code no_device;
    const fs::path device = fs::canonical(
        fmt::format("/sys/dev/block/{}:{}", major(facts.st_dev), minor(facts.st_dev)), no_device);
    const std::string name = device.filename();
    return type == TMPFS_MAGIC || type == RAMFS_MAGIC || name.starts_with("zram") || name.starts_with("ram");
}

fs::path nearest_folder(const fs::path& folder) {
    fs::path place = fs::absolute(folder);
    for (std::error_code unseen; !fs::exists(place, unseen) && place.has_relative_path();) {
        place = place.parent_path();
    }
    return place;
}

}  // namespace

bool is_kept_in_memory(const fs::path& folder) {
    return is_erased(nearest_folder(folder));
}

void require_lasting(const fs::path& folder, std::string_view loss) {
    if (is_kept_in_memory(folder)) {
        throw InputError(
            fmt::format("{} is kept in memory, so a power cut would erase {}. Put it on a card or a disk, "
                        "outside any overlay that discards its writes",
                        folder.string(), loss));
    }
}

void require_no_return(const fs::path& folder, std::string_view loss) {
    if (type_of(nearest_folder(folder)) == OVERLAYFS_SUPER_MAGIC) {
        require_lasting(folder, loss);
    }
}

}  // namespace emberline
