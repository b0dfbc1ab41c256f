#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/base/random.h"
#include "core/service/proof/proof.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

constexpr RetryTag short_tag = (RetryTag{1} << retry_tag_bits_min) - 1;
constexpr RetryTag long_tag = (RetryTag{1} << retry_tag_bits_max) - 1;
constexpr std::uint32_t a_year_s = 365 * 24 * 3600;

StoredEntry stored_form(const Entry& entry) {
    Draft draft = seal(entry);
    return {
        .console = entry.console, .stamp = entry.stamp, .kind = draft.kind, .body = std::move(draft.body)};
}

std::size_t overhead(Entry entry) {
    entry.payload = {1};
    return seal(entry).body.size() - 1;
}

TEST(CommandBody, KeepsToItsByteBudget) {
    const std::vector<NodeId> gate{NodeId{65535}};
    EXPECT_EQ(overhead({}), 0U);
    EXPECT_EQ(overhead({.retry_tag = short_tag}), 4U);
    EXPECT_EQ(overhead({.retry_tag = long_tag}), 7U);
    EXPECT_EQ(overhead({.targets = gate}), 4U);
    EXPECT_EQ(overhead({.targets = gate, .retry_tag = short_tag}), 9U);
    EXPECT_EQ(
        overhead(
            {.targets = gate, .if_quiet_since = 4'000'000, .retry_tag = short_tag, .expires_after_s = 3584}),
        14U);
    EXPECT_EQ(overhead({.targets = gate,
                        .if_quiet_since = 4'000'000,
                        .retry_tag = short_tag,
                        .expires_after_s = a_year_s}),
              17U);
}

TEST(CommandBody, TheUsualTargetedCommandOf216BytesTakesOneFrameWithItsMac) {
    Entry entry{.payload = Bytes(216), .targets = {NodeId{1023}}, .waited_s = 5, .retry_tag = short_tag};
    set_blank_proof(entry, weakest_proof(entry));
    EXPECT_EQ(entry.proof.kind, ProofKind::macs);
    EXPECT_EQ(overhead(entry), 6 + mac_bytes);
    entry.waited_s = 61;
    EXPECT_LE(seal(entry).body.size(), fragment_bytes);
}

TEST(CommandBody, TheLongestLeavesRoomForASignature) {
    const Entry longest{.payload = Bytes(command_bytes_max, 7),
                        .targets = std::vector(few_targets_max, NodeId{65535}),
                        .if_quiet_since = 4'000'000,
                        .long_wait_s = a_year_s,
                        .retry_tag = long_tag,
                        .expires_after_s = a_year_s,
                        .lead = 1};
    EXPECT_EQ(command_body_fault(longest), std::nullopt);
    EXPECT_LE(seal(longest).body.size() + signature_bytes, message_bytes_max);
}

RC_GTEST_PROP(CommandBody, EveryFieldComesBackFromTheDiskAndTheAir, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    Entry entry{.index = 1,
                .console = NodeId{3},
                .stamp = static_cast<Stamp>(random.below(std::uint64_t{1} << random.below(50))),
                .payload = Bytes(1 + random.below(command_bytes_max), static_cast<std::uint8_t>(seed))};
    if (random.chance(0.5)) {
        entry.targets.assign(1 + random.below(few_targets_max), NodeId{9});
        entry.waited_s = static_cast<std::uint8_t>(random.below(256));
        entry.if_quiet_since = random.chance(0.5) ? std::optional{random.below(1 << 30)} : std::nullopt;
    }
    if (random.chance(0.5)) {
        entry.retry_tag = random.below(random.chance(0.5) ? short_tag : long_tag);
    }
    if (random.chance(0.5)) {
        entry.expires_after_s = random.below(128);
    }
    const ProofKind proof = static_cast<ProofKind>(random.below(proof_kind_names.size()));
    entry.proof = {proof, Bytes(proof_bytes(proof, entry.targets.size()), 5)};
    const StoredEntry stored = stored_form(entry);
    RC_ASSERT(proof_kind_of(stored) == proof);
    RC_ASSERT(open_entry(1, decode_stored(encode_stored(stored)).value()) == entry);
    RC_ASSERT(open_entry(1, unpack(pack(stored)).value()) == entry);
    RC_ASSERT(has_tag_or_address(stored) == (!entry.targets.empty() || entry.retry_tag.has_value()));
}

TEST(CommandBody, AnyNumberOfTargetsComesBackAndSixtyFourFitASignedFrame) {
    Entry entry{.payload = {'c', 'l', 'o', 's', 'e'}, .by_name = true, .retry_tag = packed({})};
    set_blank_proof(entry, ProofKind::signature);
    while (entry.targets.size() < targets_max) {
        entry.targets.push_back(static_cast<NodeId>(entry.targets.size() + 1));
        ASSERT_EQ(command_body_fault(entry), std::nullopt);
        StoredEntry stored = stored_form(entry);
        stored.links.resize(entry.targets.size() + 1);
        EXPECT_EQ(open_entry(0, decode_stored(encode_stored(stored)).value()), entry);
        EXPECT_TRUE(entry.targets.size() > 64 || stored.body.size() <= fragment_bytes);
    }
    entry.targets.push_back(NodeId{999});
    EXPECT_NE(command_body_fault(entry), std::nullopt);
}

TEST(CommandBody, ALongExpiryIsExact) {
    for (std::uint32_t seconds = 1; seconds <= a_year_s; seconds += 1 + seconds / 50) {
        const StoredEntry stored = stored_form({.payload = {1}, .expires_after_s = seconds});
        const Entry entry = open_entry(1, stored);
        EXPECT_EQ(entry.expires_after_s, seconds);
        EXPECT_EQ(stored_form(entry), stored);
    }
}

TEST(CommandBody, AnExpiryThatWasRoundedKeepsItsBytes) {
    constexpr std::uint8_t head = 9;
    EXPECT_EQ(seal({.payload = {7}, .expires_after_s = 2048}).body, (Bytes{head, 5, 8, 7}));
}

TEST(CommandBody, ALongWaitAndALeadComeBack) {
    const Entry entry{.index = 1,
                      .payload = {1},
                      .targets = {NodeId{7}},
                      .waited_s = waited_unknown,
                      .long_wait_s = 300,
                      .lead = 40};
    EXPECT_EQ(open_entry(1, stored_form(entry)), entry);
}

TEST(CommandBody, OneTooShortForItsProofGivesAnEmptyEntry) {
    StoredEntry stored =
        stored_form({.payload = {1}, .proof = {ProofKind::signature, Bytes(signature_bytes)}});
    stored.body.pop_back();
    EXPECT_EQ(open_entry(1, stored), Entry{.index = 1});
}

Entry with_token(Entry entry) {
    entry.stamp = 1'000'000;
    entry.span = Span{entry.stamp - 132, entry.stamp - 120};
    entry.giver = giver_of(0xfeed'beef, ~std::uint64_t{0}, true);
    entry.retry_tag = packed({.hash = short_tag, .is_short = true, .is_checked = true});
    return entry;
}

Entry drawn_with_span(Random& random) {
    Entry entry{.index = 1,
                .console = NodeId{3},
                .stamp = static_cast<Stamp>(random.below(std::uint64_t{1} << random.below(50))),
                .payload = Bytes(1 + random.below(command_bytes_max), 7),
                .waited_s = static_cast<std::uint8_t>(random.below(256)),
                .topic = std::array{"", "gate", "siren", "message", "válvula"}.at(random.below(5)),
                .urgent = random.chance(0.5)};
    const auto ticks = [&] { return static_cast<Stamp>(random.below(std::uint64_t{1} << random.below(40))); };
    const Stamp end = entry.stamp - ticks() + (random.chance(0.1) ? ticks() : 0);
    entry.span = Span{random.chance(0.8) ? std::optional{end - ticks()} : std::nullopt, end};
    while (entry.span->on_clocks.size() < clock_spans_max && random.chance(0.3)) {
        const Stamp reading = random.chance(0.5) ? ticks() : -ticks();
        entry.span->on_clocks.push_back({static_cast<ClockName>(random.next()),
                                         random.chance(0.8) ? std::optional{reading - ticks()} : std::nullopt,
                                         reading});
    }
    if (random.chance(0.7)) {
        entry.giver =
            giver_of(random.below(~std::uint64_t{0}), random.below(~std::uint64_t{0}), random.chance(0.5));
    }
    if (random.chance(0.7)) {
        entry.retry_tag = packed(
            {random.below(long_tag), random.chance(0.5), random.chance(0.5), false, random.chance(0.5)});
        entry.unseen = random.chance(0.5) ? std::optional<std::uint32_t>{random.below(999)} : std::nullopt;
    }
    if (random.chance(0.2)) {
        entry.zone = ZoneAddress{"north", 20};
    } else {
        entry.targets.assign(random.chance(0.6) ? 1 : 1 + random.below(20), NodeId{9});
        entry.by_name = random.chance(0.5);
        entry.wording = entry.by_name && random.chance(0.9) ? std::optional{Wording{}} : std::nullopt;
        entry.roster_number = random.chance(0.5) ? 3 : 0;
    }
    if (random.chance(0.2)) {
        entry.subject = "sector-3";
        entry.if_quiet_since = random.chance(0.5) ? std::optional{random.below(1 << 30)} : std::nullopt;
    }
    entry.expires_after_s =
        random.chance(0.5) ? std::optional<std::uint32_t>{random.below(999)} : std::nullopt;
    set_blank_proof(entry, static_cast<ProofKind>(random.below(proof_kind_names.size())));
    return entry;
}

TEST(CommandBody, ASpanComesBackRoundedOutwardsAndCutOffAtItsStampAndAllElseExactly) {
    Random random{Seed{1}};
    for (int round = 0; round < 5000; ++round) {
        Entry entry = drawn_with_span(random);
        ASSERT_EQ(command_body_fault(entry), std::nullopt);
        const StoredEntry stored = stored_form(entry);
        const Entry opened = open_entry(1, stored);
        const Span given = entry.span.value();
        const Span carried = opened.span.value();
        EXPECT_THAT(carried.end - std::min(given.end, entry.stamp),
                    testing::AllOf(testing::Ge(0), testing::Lt(4)));
        EXPECT_LE(carried.end, entry.stamp);
        ASSERT_EQ(carried.start.has_value(), given.start.has_value());
        if (given.start) {
            EXPECT_THAT(std::min(*given.start, entry.stamp) - carried.start.value(),
                        testing::AllOf(testing::Ge(0), testing::Lt(4)));
        }
        EXPECT_EQ(carried.on_clocks, given.on_clocks);
        entry.span = carried;
        ASSERT_EQ(opened, entry);
        ASSERT_EQ(stored_form(opened), stored);
        EXPECT_EQ(proof_kind_of(stored), entry.proof.kind);
        EXPECT_TRUE(has_tag_or_address(stored));
    }
}

TEST(CommandBody, TwoHundredBytesToOneTargetTakeOneFrameWithATokenAndAMac) {
    for (const char* const topic : {"", "gate", "siren", "message", "valve"}) {
        Entry entry =
            with_token({.payload = Bytes(200), .targets = {NodeId{1023}}, .waited_s = 2, .topic = topic});
        const auto bytes = [&] {
            set_blank_proof(entry, weakest_proof(entry));
            return entry.proof.kind == ProofKind::macs ? seal(entry).body.size() : message_bytes_max;
        };
        EXPECT_LE(bytes(), entry.topic == "valve" ? 226U : 221U) << topic;
        entry.by_name = true;
        entry.wording.emplace();
        entry.roster_number = 6;
        entry.expires_after_s = 3584;
        EXPECT_LE(bytes(), fragment_bytes) << topic;
    }
}

TEST(CommandBody, TwoHundredBytesStillTakeOneFrameAfterAMinuteInAQueue) {
    Entry entry = with_token({.payload = Bytes(200),
                              .targets = {NodeId{65535}},
                              .roster_number = 6,
                              .by_name = true,
                              .wording = Wording{},
                              .waited_s = 60,
                              .expires_after_s = 60,
                              .topic = "gate"});
    entry.span = Span{entry.stamp - 6900, entry.stamp - 6800};
    set_blank_proof(entry, ProofKind::macs);
    EXPECT_LE(seal(entry).body.size(), fragment_bytes);
}

TEST(CommandBody, AProofCoversTheSpanTheGiverTheTopicAndUrgency) {
    const Entry entry = with_token({.payload = {1}, .targets = {NodeId{7}}, .topic = "gate"});
    const std::vector<std::function<void(Entry&)>> changes{
        [](Entry& other) { other.span.value().end += 4; },
        [](Entry& other) { other.span.value().start.value() -= 4; },
        [](Entry& other) { other.span.value().start.reset(); },
        [](Entry& other) { other.span.value().on_clocks.emplace_back(); },
        [](Entry& other) { ++other.giver.value().name; },
        [](Entry& other) { ++other.giver.value().count; },
        [](Entry& other) { other.giver.value().is_token = false; },
        [](Entry& other) { other.giver.reset(); },
        [](Entry& other) { other.topic = "gates"; },
        [](Entry& other) { other.urgent = true; }};
    for (const auto& change : changes) {
        Entry other = entry;
        change(other);
        EXPECT_NE(proven_text({}, {&other, 1}), proven_text({}, {&entry, 1}));
    }
}

TEST(CommandBody, ASpanNeedsTargetsAndATopicNeedsASpan) {
    EXPECT_NE(command_body_fault(with_token({.payload = {1}})), std::nullopt);
    EXPECT_NE(command_body_fault({.payload = {1}, .targets = {NodeId{7}}, .topic = "gate"}), std::nullopt);
    EXPECT_NE(command_body_fault({.payload = {1}, .targets = {NodeId{7}}, .span = Span{9, 8}}), std::nullopt);
    const Entry marked = with_token({.payload = {1}, .targets = {NodeId{7}, NodeId{8}}, .overtaken = {5}});
    EXPECT_NE(command_body_fault(marked), std::nullopt);
    EXPECT_EQ(open_entry(1, stored_form(marked)), (Entry{.index = 1, .stamp = marked.stamp}));
}

TEST(DiskFormat, AnOlderFolderGetsTheNewNumberAtItsFirstBoot) {
    LogRig node;
    node.grow_to(3);
    const auto [key, identity] = identity_record(node.config);
    node.disk.records.at(key).front() = 1;
    node.boot();
    node.sync();
    EXPECT_EQ(node.disk.records.at(key), identity);
    EXPECT_EQ(node.delivered().size(), 3U);
}

}  // namespace
}  // namespace emberline
