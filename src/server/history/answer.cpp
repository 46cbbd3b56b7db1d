#include "history/answer.hpp"

#include "documents/compress.hpp"

namespace comove::history {

Answer compressed(Answer answer) {
  // A shorter answer is not worth compressing.
  constexpr std::size_t kLongAnswerBytes = 4 << 10;
  if (answer.text.size() >= kLongAnswerBytes) {
    answer.gzipped = documents::compress(answer.text, documents::Framing::kGzip);
  }
  return answer;
}

}  // namespace comove::history
