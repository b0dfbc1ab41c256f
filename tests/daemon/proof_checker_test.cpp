#include "daemon/host/proof_checker.h"

#include <gtest/gtest.h>

#include <boost/asio/executor_work_guard.hpp>

#include "core/port/crypto.h"

namespace emberline {
namespace {

service::Delivery signed_entry(LogIndex index, bool is_sound) {
    const SigningKey key{1};
    const Bytes text{static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(index >> 8U)};
    const Signature signature = sign(is_sound ? key : SigningKey{2}, text);
    return {{.index = index}, SignatureCheck{public_key_of(key), text, {signature.begin(), signature.end()}}};
}

TEST(ProofChecker, AnswersAtOnceOnlyIfThereIsNoArithmetic) {
    boost::asio::io_context loop;
    ProofChecker checker{loop};
    int answers = 0;
    checker.check({{{.index = 1}, Finding::forged}}, [&](const std::vector<Entry>&) { ++answers; });
    checker.check({signed_entry(2, true)}, [&](const std::vector<Entry>&) { ++answers; });
    EXPECT_EQ(answers, 1);
    EXPECT_EQ(checker.newest_forged().value().index, 1U);
}

TEST(ProofChecker, FindsTheSamePastTheCapOfWhatItRemembers) {
    constexpr LogIndex count = BatchVerifier::remembered_max + 10;
    constexpr LogIndex forged_every = 100;
    std::vector<service::Delivery> entries;
    for (LogIndex index = 1; index <= count; ++index) {
        entries.insert(entries.end(), 2, signed_entry(index, index % forged_every != 0));
    }
    entries.push_back(signed_entry(1, true));
    entries.push_back(signed_entry(1, false));

    boost::asio::io_context loop;
    const auto waiting = boost::asio::make_work_guard(loop);
    ProofChecker checker{loop};
    std::vector<Entry> checked;
    checker.check(entries, [&](std::vector<Entry> answer) { checked = std::move(answer); });
    loop.run_one();
    ASSERT_EQ(checked.size(), entries.size());
    EXPECT_EQ(checked.back().verdict, Verdict::forged);
    checked.pop_back();
    for (const Entry& entry : checked) {
        EXPECT_EQ(entry.authenticated, entry.index % forged_every != 0) << entry.index;
    }
    EXPECT_EQ(checker.newest_forged().value().index, count / forged_every * forged_every);
}

}  // namespace
}  // namespace emberline
