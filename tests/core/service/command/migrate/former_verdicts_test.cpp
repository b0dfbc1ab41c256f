#include "core/service/command/migrate/former_verdicts.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <fstream>

#include "core/support/log_rig.h"
#include "source_folder.h"

namespace emberline {
namespace {

// The file has twelve drawn logs with every kind of mark, as the last release of disk format 5 wrote and
// judged them. A line is an entry's index, console, kind and body, its verdict, and the entry that it
// repeats.
TEST(FormerVerdicts, EveryStoredEntryGetsTheVerdictThatItsReleaseGaveIt) {
    std::ifstream file{EMBERLINE_SOURCE_DIR "/tests/core/service/command/migrate/former_logs.txt"};
    std::optional<LogRig> node;
    std::size_t lines = 0;
    LogIndex index = 0;
    std::uint16_t console = 0;
    unsigned kind = 0;
    std::string hex;
    std::string verdict;
    for (LogIndex repeat_of = 0; file >> index >> console >> kind >> hex >> verdict >> repeat_of; ++lines) {
        if (index == 1) {
            Repeats& repeats = node.emplace().log->repeats();
            repeats.judge_proofs_with([](const Entry& entry) {
                return entry.console == NodeId{9} ? Finding::forged : Finding::unproven;
            });
            repeats.judge_targets_with(
                [](const Entry& one, const Entry& other) { return (one.index + other.index) % 2 == 0; });
        }
        Message message{.stamp = static_cast<Stamp>(10 * index), .kind = static_cast<MessageKind>(kind)};
        boost::algorithm::unhex(hex, std::back_inserter(message.body));
        node.value().log->append(NodeId{console}, message);
        node.value().sync();
        const Entry entry = node.value().log->entry(index).value();
        ASSERT_EQ(verdict_names.at(static_cast<std::size_t>(entry.verdict)), verdict) << "line " << lines + 1;
        ASSERT_EQ(entry.repeat_of.value_or(0), repeat_of) << "line " << lines + 1;
    }
    EXPECT_EQ(lines, 542U);
}

}  // namespace
}  // namespace emberline
