#include "core/transport/plan/survey_round.h"

#include <gtest/gtest.h>

#include "core/base/deadline.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// Nodes in a row, each in reach of the next two either way. The first calls. Frames are lost, and never
// collide.
class Row {
public:
    static constexpr int size = 40;

    explicit Row(Seed seed) : random_(seed) {
        for (int place = 0; place < size; ++place) {
            const SurveyedNode own{.id = id_at(place), .links = {{id_at(place + 1), 20}}};
            rounds_.emplace_back(now_, SurveyRound::Setting{{1, id_at(0)}, now_, own, size}, random_.split());
        }
    }

    // Returns the frames sent.
    int run_for(Duration time) {
        int frames = 0;
        for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
            for (int place = 0; place < size; ++place) {
                SurveyRound& round = rounds_[place];
                if (is_due(now_, round.due())) {
                    ++frames;
                    send(place, round.say(now_));
                } else if (random_.chance(0.3)) {
                    send(place, {.beacon = round.beacon()});
                }
            }
        }
        return frames;
    }

    std::set<NodeId> gathered;
    std::set<std::pair<int, int>> broken;

private:
    static NodeId id_at(int place) { return static_cast<NodeId>(place + 1); }

    void send(int from, const SurveyFrame& said) {
        BitWriter out;
        write_survey_frame(out, said);
        BitReader in{out.bytes()};
        const SurveyFrame frame = read_survey_frame(in);
        ASSERT_EQ(frame, said);
        for (int to = std::max(0, from - 2); to < std::min(size, from + 3); ++to) {
            if (to == from || broken.contains(std::minmax(from, to)) || random_.chance(0.3)) {
                continue;
            }
            rounds_[to].hear_beacon(id_at(from), frame.beacon.distance, SurveyRound::sound_hop);
            rounds_[to].hear(now_, id_at(from), frame);
            if (to == 0) {
                std::ranges::transform(frame.answers, std::inserter(gathered, gathered.end()),
                                       &SurveyedNode::id);
            }
        }
    }

    Random random_;
    Instant now_;
    std::vector<SurveyRound> rounds_;
};

TEST(SurveyRound, EveryAnswerArrivesAndThenAllAreSilent) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        Row row{Seed{seed}};
        EXPECT_LT(row.run_for(40s), 20 * Row::size);
        EXPECT_EQ(row.gathered.size(), Row::size - 1) << seed;
        EXPECT_EQ(row.run_for(20s), 0);
    }
}

TEST(SurveyRound, AnswersFindAnotherWayWhenTheCallerDrivesOn) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        Row row{Seed{seed}};
        row.run_for(3s);
        row.broken = {{0, 2}};
        row.run_for(80s);
        EXPECT_EQ(row.gathered.size(), Row::size - 1) << seed;
    }
}

TEST(SurveyRound, AllGiveUpOnACallerThatIsGone) {
    Row row{Seed{1}};
    row.run_for(3s);
    row.broken = {{0, 1}, {0, 2}};
    row.run_for(120s);
    EXPECT_EQ(row.run_for(20s), 0);
}

}  // namespace
}  // namespace emberline
