#include "medium/trace.h"

#include <gmock/gmock.h>

#include "support/scratch_folder.h"

namespace emberline {
namespace {

using testing::ElementsAre;

class Traces : public testing::Test {
protected:
    void append(std::size_t command) {
        TraceWriter writer{file_, {}, [](const trace::Row&) {}};
        writer.add(trace::Submitted{command});
        writer.flush();
    }
    [[nodiscard]] std::vector<std::size_t> commands() const {
        std::vector<std::size_t> found;
        read_trace(file_, [&](const trace::Row& row) {
            if (const auto* submitted = std::get_if<trace::Submitted>(&row)) {
                found.push_back(submitted->command);
            }
        });
        return found;
    }

    ScratchFolder folder_;
    std::filesystem::path file_ = folder_ / trace_file_name;
};

TEST_F(Traces, ATornEndCostsOnlyItsOwnRowsWhereverItIsTorn) {
    append(1);
    const std::uintmax_t sound = std::filesystem::file_size(file_);
    append(2);
    const std::uintmax_t whole = std::filesystem::file_size(file_);
    for (std::uintmax_t length = sound; length < whole; ++length) {
        std::filesystem::resize_file(file_, length);
        EXPECT_THAT(commands(), ElementsAre(1));
        append(3);
        EXPECT_THAT(commands(), ElementsAre(1, 3));
    }
}

TEST_F(Traces, AnotherRunsTraceIsNotCarriedOn) {
    append(1);
    EXPECT_THROW(TraceWriter(file_, {.scenario = 7}, [](const trace::Row&) {}), InputError);
    EXPECT_THAT(commands(), ElementsAre(1));
}

}  // namespace
}  // namespace emberline
