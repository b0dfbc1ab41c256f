#include "daemon/api/inbox_place.h"

#include <gtest/gtest.h>

#include <utility>

#include "core/base/random.h"

namespace emberline {
namespace {

struct Command {
    std::string topic;
    bool is_judged = false;
    bool is_damaged = false;
};

// A reading as the node does it, which breaks off after so many lines. Gives the last cursor.
std::string read(const std::vector<Command>& log, std::string cursor, std::size_t lines,
                 std::vector<LogIndex>& given) {
    InboxPlace place{cursor};
    std::vector<LogIndex> indexes;
    for (const auto& [index, topic] : place.owed()) {
        indexes.push_back(index);
    }
    for (LogIndex index = std::stoul(place.place().substr(1)) + 1; index < log.size(); ++index) {
        indexes.push_back(index);
    }
    for (const LogIndex index : indexes) {
        if (log[index].is_damaged && place.owed().contains(index)) {
            continue;
        }
        const std::string name = "c" + std::to_string(index);
        place.reach(index, name);
        if (!log[index].is_judged) {
            place.owe(index, code_of(log[index].topic));
        } else if (lines-- == 0) {
            break;
        } else {
            place.note_given(index, log[index].topic);
            given.push_back(index);
            cursor = place.cursor_for(name);
        }
    }
    return cursor;
}

TEST(InboxPlace, EachTopicsCommandsComeInOrderAndItsLastAlwaysComes) {
    for (std::uint64_t seed = 1; seed <= 300; ++seed) {
        Random random{Seed{seed}};
        std::vector<Command> log(1);
        std::vector<LogIndex> given;
        std::string cursor = "c0";
        for (int step = 0; step < 25; ++step) {
            log.push_back({std::string(random.below(3), 'a'), random.below(2) == 0});
            log[random.below(log.size())].is_judged = true;
            log[random.below(log.size())].is_damaged = random.below(2) == 0;
            cursor = read(log, cursor, random.below(3), given);
        }
        std::map<std::string, LogIndex> last;
        for (LogIndex index = 1; index < log.size(); ++index) {
            log[index] = {log[index].topic, true};
            last[log[index].topic] = index;
        }
        cursor = read(log, cursor, log.size(), given);
        std::map<std::string, LogIndex> reached;
        for (const LogIndex index : given) {
            ASSERT_LT(std::exchange(reached[log[index].topic], index), index) << "seed " << seed;
        }
        ASSERT_EQ(reached, last) << "seed " << seed;
        ASSERT_TRUE(InboxPlace{cursor}.owed().empty()) << "seed " << seed;
    }
}

TEST(InboxPlace, NoRunOfAnotherTopicEndsADebtAndNoMessageEndsAMessages) {
    std::vector<Command> log{{}, {"gate"}, {"message"}, {"message", true}};
    log.resize(100, {"siren"});
    std::vector<LogIndex> given;
    const std::string cursor = read(log, "c0", log.size(), given);
    log[1].is_judged = log[2].is_judged = true;
    read(log, cursor, log.size(), given);
    EXPECT_EQ(given, (std::vector<LogIndex>{3, 1, 2}));
}

}  // namespace
}  // namespace emberline
