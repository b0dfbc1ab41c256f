#include "bundle/installation_nonce.h"

#include <gtest/gtest.h>

#include <fstream>
#include <set>
#include <thread>

#include "support/scratch_folder.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

fs::path emptied(const fs::path& folder) {
    fs::remove_all(folder);
    fs::create_directory(folder);
    return folder;
}

TEST(InstallationNonce, OutlastsTheLossOfEitherFolder) {
    const ScratchFolder unit;
    const fs::path bundle = emptied(unit / "bundle");
    const fs::path data = emptied(unit / "data");
    const InstallationNonce first = installation_nonce(bundle, data);
    EXPECT_EQ(installation_nonce(bundle, data), first);
    for (const fs::path& lost : {data, bundle, data}) {
        emptied(lost);
        EXPECT_EQ(installation_nonce(bundle, data), first);
    }
}

TEST(InstallationNonce, CopiesOfAUsedBundleDiffer) {
    const ScratchFolder units;
    std::set nonces{installation_nonce(emptied(units / "bundle"), emptied(units / "data"))};
    for (const char* copy : {"a", "b", "c"}) {
        std::this_thread::sleep_for(std::chrono::milliseconds{20});  // a time of birth is coarse
        fs::copy(units / "bundle", units / copy);
        nonces.insert(installation_nonce(units / copy, emptied(units / "data")));
    }
    EXPECT_GE(nonces.size(), 3U) << "two may be the same by chance";
}

TEST(InstallationNonce, OnlyAUsedCardOnABoardWithNoSerialMayShareIt) {
    const ScratchFolder card;
    const fs::path bundle = emptied(card / "bundle");
    const fs::path data = emptied(card / "data");
    std::ofstream{card / "serial"} << "10000000c0ffee";
    std::ofstream{card / "blank"} << "0000000000000000" << '\0';
    EXPECT_FALSE(may_share_nonce(bundle, data, card / "no-serial"));
    for (const fs::path& lost : {data, bundle}) {
        std::ignore = installation_nonce(bundle, data);
        emptied(lost);
        EXPECT_TRUE(may_share_nonce(bundle, data, card / "no-serial"));
        EXPECT_TRUE(may_share_nonce(bundle, data, card / "blank"));
        EXPECT_FALSE(may_share_nonce(bundle, data, card / "serial"));
    }
}

TEST(InstallationNonce, OneUsedCardHasANonceForEachBoard) {
    const ScratchFolder card;
    const fs::path bundle = emptied(card / "bundle");
    const fs::path data = emptied(card / "data");
    const auto nonce_on = [&](int board) {
        std::ofstream{card / "serial"} << "10000000c0ffee" << board << '\0';
        return installation_nonce(bundle, data, card / "serial");
    };
    const InstallationNonce first = nonce_on(10);
    std::set nonces{installation_nonce(bundle, data, card / "no-serial")};
    for (int board = 10; board < 30; ++board) {
        nonces.insert(nonce_on(board));
    }
    EXPECT_EQ(nonces.size(), 21U);
    for (const fs::path& lost : {data, bundle, data}) {
        emptied(lost);
        EXPECT_EQ(nonce_on(10), first);
    }
}

}  // namespace
}  // namespace emberline
