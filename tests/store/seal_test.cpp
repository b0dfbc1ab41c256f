// What is left of a folder's seal, and whether the folder may then pass for sound.
#include <gmock/gmock.h>

#include <fstream>

#include "store/database.h"
#include "store/store.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr MeshId mesh{0xabc};
constexpr NodeId node{7};
constexpr std::size_t sector = 4096;

class SealTest : public testing::Test {
protected:
    Store open() { return {folder, mesh, node, std::chrono::milliseconds{}}; }

    // As an earlier release left it, or a kill in a folder's first write.
    void make_folder(const Seal& seal) {
        fs::remove_all(folder);
        fs::create_directories(folder);
        Database::create(folder / "node.db", [&](Database& database) { database.put_seal(seal); });
        const Bytes copy = encode_seal(seal);
        std::ofstream{folder / "seal", std::ios::binary} << std::string{copy.begin(), copy.end()};
    }

    void write_and_be_killed(int writes) {
        {
            Store store = open();
            for (int write = 0; write < writes; ++write) {
                store.write({.records = {{"tip", Bytes(1, static_cast<std::uint8_t>(write))}}});
            }
            fs::copy(folder, root / "image");
        }
        fs::remove_all(folder);
        fs::rename(root / "image", folder);
    }

    void cut_seal(std::optional<std::size_t> size) {
        if (size) {
            fs::resize_file(folder / "seal", *size);
        } else {
            fs::remove(folder / "seal");
        }
    }

    ScratchFolder root;
    fs::path folder = root / "data";
    std::vector<std::optional<std::size_t>> cuts{std::nullopt, 0, 10, sector};
    std::vector<Seal> without_promise{{.mesh = mesh, .node = node},
                                      {.format = 1, .mesh = mesh, .node = node, .commits = 9},
                                      {.format = 2, .mesh = mesh, .node = node, .commits = 9}};
};

TEST_F(SealTest, ASealThatIsCutShortOrGoneHidesNoLostJournal) {
    for (const Seal& start : without_promise) {
        for (const std::optional<std::size_t> size : cuts) {
            for (const int writes : {2, 3, 4}) {
                make_folder(start);
                write_and_be_killed(writes);
                fs::resize_file(folder / "node.db-wal", 0);
                cut_seal(size);
                Store store = open();
                EXPECT_TRUE(!store.damage().empty() ||
                            store.recover().records == (Records{{"tip", Bytes(1, writes - 1)}}))
                    << start.format << ' ' << size.value_or(1) << ' ' << writes;
            }
        }
    }
}

TEST_F(SealTest, AnOlderOrUnwrittenFolderNeedsNoSeal) {
    for (const Seal& start : without_promise) {
        for (const std::optional<std::size_t> size : cuts) {
            make_folder(start);
            cut_seal(size);
            EXPECT_EQ(open().damage(), "");
            write_and_be_killed(1);
            EXPECT_EQ(open().damage(), "");
        }
    }
}

TEST_F(SealTest, AKillBetweenTheFirstCommitAndItsSealIsNoDamage) {
    for (const Seal& start : without_promise) {
        make_folder(start);
        open();
        fs::copy(folder / "seal", root / "seal", fs::copy_options::overwrite_existing);
        write_and_be_killed(1);
        fs::copy(root / "seal", folder / "seal", fs::copy_options::overwrite_existing);
        EXPECT_EQ(open().damage(), "");
    }
}

}  // namespace
}  // namespace emberline
