# shellcheck shell=bash
# Bash completion for petal. It reads the commands and options from --help.

_petal() {
  local current=$2 previous=$3 word help global_help
  local command=("$1")
  global_help=$("$1" --help) || return
  help=$global_help
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word =~ ^[a-z-]+$ && $word != -* && $help == *$'\n  '"$word"[[:space:]]* ]]; then
      command+=("$word")
      help=$("${command[@]}" --help) || return
    fi
  done

  local candidates
  if [[ $current == -* ]]; then
    candidates=$(sed -nE 's/^  (-.,)?(--[a-z-]+).*/\2/p' <<<"$help"$'\n'"$global_help" | sort -u)
  elif [[ $previous == -* && $help$global_help =~ [\ ,]"$previous"(,--[a-z-]+)?\ [A-Z] ]]; then
    return # An option's value; the shell completes file names.
  else
    candidates=$(sed -nE 's/^  ([a-z][a-z-]*)( .*)?$/\1/p' <<<"$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

complete -o default -F _petal petal
