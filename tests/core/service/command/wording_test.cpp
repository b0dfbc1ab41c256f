// The forms of a wording, on air and in a console's book.
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/entry/address.h"
#include "core/entry/command_body.h"
#include "core/service/console/command_record.h"
#include "core/service/proof/proof.h"

namespace emberline {
namespace {

Submission to_list() {
    return {.payload = Bytes(40, 1),
            .targets = {NodeId{3}, NodeId{4}, NodeId{5}},
            .by_name = true,
            .named_units = std::vector{NodeId{3}, NodeId{4}},
            .listed_zones = {"north", "south"},
            .numbered_units = {NodeId{4}}};
}

Entry opened(Draft draft) {
    return open_entry(0, {.kind = draft.kind, .body = std::move(draft.body)});
}

TEST(Wording, ComesBackFromTheAirAndFromTheBook) {
    const Entry entry = entry_of(to_list());
    EXPECT_EQ(entry.wording, (Wording{{"north", "south"}, {NodeId{5}}, {NodeId{4}}}));
    EXPECT_EQ(opened(seal(entry)), entry);
    Submission passed{.payload = entry.payload, .targets = entry.targets};
    ASSERT_TRUE(decode_passed(encode_passed(to_list()), passed));
    EXPECT_EQ(entry_of(passed), entry);
}

Submission to_zones(std::size_t zones, std::size_t units, std::size_t bytes) {
    Submission submission{.payload = Bytes(bytes, 1), .by_name = true, .named_units = std::vector<NodeId>{}};
    for (std::size_t unit = 1; unit <= units; ++unit) {
        submission.targets.push_back(static_cast<NodeId>(unit));
    }
    for (std::size_t zone = 0; zone < zones; ++zone) {
        submission.listed_zones.push_back("evacuation-sector-" + std::to_string(100 + zone));
    }
    return submission;
}

TEST(Wording, OfAnyNumberOfZonesLeavesRoomForTheCommand) {
    for (std::size_t zones = 2; zones <= listed_zones_max; ++zones) {
        for (const Submission& submission : {to_zones(zones, zones, 5), to_zones(zones, targets_max, 400)}) {
            ASSERT_EQ(submission_fault(submission), std::nullopt) << zones;
            Entry entry = entry_of(submission);
            ASSERT_EQ(weakest_proof(entry), ProofKind::signature);
            set_blank_proof(entry, ProofKind::signature);
            ASSERT_LE(seal(entry).body.size(), unmarked_bytes_max) << zones;
            ASSERT_EQ(opened(seal(entry)).wording.value().members, submission.targets);
        }
    }
}

TEST(Wording, AListThatCannotBeSealedIsRefused) {
    Submission submission = to_list();
    submission.if_quiet_since = ~LogIndex{0};
    EXPECT_TRUE(submission_fault(submission));
    EXPECT_TRUE(submission_fault(to_zones(listed_zones_max, targets_max, command_bytes_max)));
}

TEST(Wording, NamesEveryZoneOrSaysThatItLacksSome) {
    EXPECT_EQ(listed_zones(entry_of(to_zones(30, 60, 200))).size(), 30U);
    const Entry entry = entry_of(to_zones(80, 160, 200));
    EXPECT_EQ(listed_zones(entry).front(), unlisted_zones);
}

TEST(Wording, OfNamesAloneTakesNoByte) {
    for (AdminNumber number = 0; number < 64; ++number) {
        Entry entry{.payload = {1}, .targets = {NodeId{3}}, .roster_number = number, .by_name = true};
        const std::size_t before = seal(entry).body.size();
        entry.wording.emplace();
        EXPECT_EQ(seal(entry).body.size(), before);
    }
}

TEST(Wording, AnyDamagedFormIsReadAlikeOnceItIsSealedAgain) {
    Random random{Seed{1}};
    const auto damaged = [&](Bytes bytes) {
        for (std::uint64_t flips = 1 + random.below(4); flips > 0; --flips) {
            bytes.at(random.below(bytes.size())) ^= static_cast<std::uint8_t>(1U << random.below(8));
        }
        return bytes;
    };
    for (int round = 0; round < 20'000; ++round) {
        const Entry entry = opened({MessageKind::extended, damaged(seal(entry_of(to_list())).body)});
        ASSERT_LE(keys_named(entry).size(), entry_keys_max);
        if (entry.wording && !command_body_fault(entry)) {
            ASSERT_EQ(seal(opened(seal(entry))).body, seal(entry).body) << round;
        }
        if (Submission one, again; decode_passed(damaged(encode_passed(to_list())), one)) {
            ASSERT_TRUE(decode_passed(encode_passed(one), again)) << round;
            ASSERT_EQ(again.listed_zones, one.listed_zones) << round;
        }
    }
}

}  // namespace
}  // namespace emberline
