// For the tests of docs/operators/known-issues.md.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>

#include "support/scene.h"

namespace emberline {

// Runs expectations that state the promise, and that a known bug breaks. The test fails once they all hold,
// so that a fix shows. Set the scene outside, where a failure is a true one.
template <typename Expectations>
void expect_open_bug(const Expectations& expectations) {
    ::testing::TestPartResultArray results;
    {
        const ::testing::ScopedFakeTestPartResultReporter catcher{&results};
        expectations();
    }
    for (int place = 0; place < results.size(); ++place) {
        if (const auto& result = results.GetTestPartResult(place); result.failed()) {
            std::cout << "Failed as expected: " << result.message() << '\n';
            return;
        }
    }
    miss_scene("The bug did not show. If it is fixed, make this a plain test and drop its known issue.");
}

}  // namespace emberline
