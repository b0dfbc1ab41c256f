#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "field/layouts.h"
#include "field/provision.h"
#include "support/scratch_folder.h"

namespace {
// What a power cut would leave: each file's owner at its last sync, by inode.
std::map<ino_t, uid_t>* synced_owners = nullptr;
}  // namespace

// Stands in for the C library's.
extern "C" int fsync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
    if (struct stat facts{}; synced_owners != nullptr && fstat(descriptor, &facts) == 0) {
        (*synced_owners)[facts.st_ino] = facts.st_uid;
    }
    return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace emberline {
namespace {

namespace fs = std::filesystem;

TEST(Handover, AnInstalledBundleIsTheServicesAfterAPowerCutAlsoIfAnEarlierTryWasCutShort) {
    if (geteuid() != 0) {
        GTEST_SKIP() << "only root hands files over";
    }
    constexpr uid_t service = 4321;
    const ScratchFolder scratch;
    const Roster roster{.units = generate_field({.nodes = 3, .consoles = 1})};
    found_mesh(draw_mesh(roster), roster, scratch / "bundles", [](std::size_t, std::size_t) {});
    const fs::path installed = scratch / "unit" / "bundle";
    fs::create_directory(scratch / "unit");
    ASSERT_EQ(chown((scratch / "unit").c_str(), service, service), 0);

    std::map<ino_t, uid_t> owners;
    const auto install_and_check = [&] {
        synced_owners = &owners;
        static_cast<void>(install_bundle(scratch / "bundles" / "1", installed));
        synced_owners = nullptr;
        std::vector<fs::path> paths{fs::directory_iterator{installed}, fs::directory_iterator{}};
        paths.push_back(installed);
        for (const fs::path& path : paths) {
            struct stat facts {};
            ASSERT_EQ(stat(path.c_str(), &facts), 0);
            EXPECT_EQ(owners[facts.st_ino], service) << path;
        }
    };
    install_and_check();
    for (const auto& file : fs::directory_iterator{installed}) {
        ASSERT_EQ(chown(file.path().c_str(), 0, 0), 0);
    }
    install_and_check();
}

}  // namespace
}  // namespace emberline
