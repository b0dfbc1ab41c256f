// The README's known issues in which a reader is misled, or told late. Each story states the promise, and is expected
// to miss it.
#include "core/health/time_offers.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

TEST(OpenBug, ACommandThatArrivesLongAfterTheDefaultExpiryIsMarkedExpired) {
    Mesh mesh{field(line_of(5), 1)};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(5)});
    mesh.submit(node(1), Submission{.payload = {'o', 'p', 'e', 'n'}});
    mesh.run_for(10min);
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(5)) == 1; }, 2min));
    mesh.call(node(5), [](Node& gate, Instant now) {
        const Entry entry = gate.entry(1).value();
        expect_open_bug([&] { EXPECT_TRUE(has_expired(entry, gate.freshness(now, entry))); });
    });
}

// A hello names a boot by 16 bits, so a recording of one may give a later boot an old time, and small ages.
TEST(OpenBug, ARecordedOfferOfTimeNeverCountsForAnotherBoot) {
    constexpr BootId earlier{1};
    BootId later{2};
    while (tag_of(later) != tag_of(earlier)) {
        later = BootId{static_cast<std::uint64_t>(later) + 1};
    }
    constexpr BootId neighbour{3};
    TimeOffers offering{neighbour, Seed{1}};
    offering.hear_untrusted({}, earlier);
    BitWriter recording;
    offering.write({}, recording);

    TimeOffers restarted{later, Seed{2}};
    BitReader replay{recording.bytes()};
    expect_open_bug([&] { EXPECT_FALSE(restarted.hear_trusted(neighbour, replay)); });
}

// Its saved stamps lead mesh time, so its next boot makes that leap, as if the field had been off.
TEST(OpenBug, AConsoleThatRestartsJustAfterItSignsOnExpiresNoEarlierCommand) {
    Mesh mesh{field(yard_of(12), 2)};
    warm_up(mesh);
    mesh.submit(node(1), {.payload = {1}, .expiry = 1h, .expiry_travels = true});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(12)) == 1; }, 30s));
    const auto reads_expired = [&] {
        bool is_expired = false;
        mesh.call(node(12), [&](Node& relay, Instant now) {
            const Entry entry = relay.entry(1).value();
            is_expired = has_expired(entry, relay.freshness(now, entry));
        });
        return is_expired;
    };
    ASSERT_FALSE(reads_expired());
    for (int round = 0; round < 10 && !reads_expired(); ++round) {
        mesh.call(node(2), [](Node& console, Instant now) { console.sign_off(now); });
        mesh.run_for(40s);
        mesh.call(node(2), [](Node& console, Instant now) { console.sign_on(now); });
        mesh.submit(node(2), "again " + std::to_string(round));
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(2)).pending > 0; }, 60s));
        mesh.run_for(100ms);
        mesh.crash(node(2));
        mesh.boot(node(2));
        mesh.run_for(20s);
    }
    expect_open_bug([&] { EXPECT_FALSE(reads_expired()); });
}

TEST(OpenBug, ARelayThatIsCutOffSaysSoWithinTenSeconds) {
    Mesh mesh{field(grid_of(25), 2)};
    warm_up(mesh);
    ASSERT_TRUE(makes_progress(mesh));
    mesh.cut(FaultKind::partition, {node(24), node(25)});
    mesh.run_for(10s);
    expect_open_bug([&] { EXPECT_TRUE(mesh.status(node(25)).pause); });
}

}  // namespace
}  // namespace emberline
